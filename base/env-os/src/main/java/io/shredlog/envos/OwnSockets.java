package io.shredlog.envos;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Asks Linux about this process's TCP connections. The JDK's HTTP server neither says when a client
 * has closed its end, nor gives out the socket.
 */
public final class OwnSockets {
  /**
   * A connection.
   *
   * @param unanswered how long it had been since this end had sent anything, or had accepted it
   * @param unheard how long it has been since the other end's kernel acknowledged anything
   * @param closed a quick test of whether either end has closed it
   */
  public record Found(Duration unanswered, Supplier<Duration> unheard, BooleanSupplier closed) {}

  /** On a system that can't tell, a connection is open and has just been used. */
  public static final Found UNKNOWN = new Found(Duration.ZERO, () -> Duration.ZERO, () -> false);

  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_ESTABLISHED = 1;
  private static final int LAST_DATA_SENT = 44;
  private static final int LAST_ACK_RECEIVED = 56;
  private static final int ADDRESS_BYTES = 28;
  private static final String TABLE_SIZE = "FDSize:";
  private static final Linker.Option BRIEF = Linker.Option.critical(true);
  private static final FunctionDescriptor NAMING =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GETPEERNAME = Libc.link("getpeername", NAMING, BRIEF);
  private static final MethodHandle GETSOCKNAME = Libc.link("getsockname", NAMING, BRIEF);
  private static final MethodHandle GETSOCKOPT =
      Libc.link(
          "getsockopt",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS),
          BRIEF);

  /** Connections are mostly looked for in the order of their descriptors. */
  private static volatile int lastFound;

  private OwnSockets() {}

  /** Finds a connection. */
  public static Found find(InetSocketAddress local, InetSocketAddress remote) {
    int start = lastFound;
    if (Libc.LINUX && joins(start, local, remote)) {
      return at(start, local, remote);
    }
    int descriptors = Libc.LINUX ? descriptors() : 0;
    if (descriptors == 0) {
      return UNKNOWN;
    }
    // A connection that was reset has no peer, and so is not found.
    int found =
        IntStream.range(0, descriptors)
            .map(
                step ->
                    Math.floorMod(start + (step % 2 == 0 ? step / 2 : ~(step / 2)), descriptors))
            .filter(fd -> joins(fd, local, remote))
            .findAny()
            .orElse(-1);
    lastFound = found < 0 ? start : found;
    return at(found, local, remote);
  }

  private static Found at(int fd, InetSocketAddress local, InetSocketAddress remote) {
    return new Found(
        timeIn(fd, LAST_DATA_SENT),
        () -> timeIn(fd, LAST_ACK_RECEIVED),
        () -> !joins(fd, local, remote) || infoOf(fd).get(0) > TCP_ESTABLISHED);
  }

  private static Duration timeIn(int fd, int field) {
    return Duration.ofMillis(Integer.toUnsignedLong(infoOf(fd).getInt(field)));
  }

  private static int descriptors() {
    try (var lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(TABLE_SIZE))
          .mapToInt(line -> Integer.parseInt(line.substring(TABLE_SIZE.length()).strip()))
          .findAny()
          .orElse(0);
    } catch (IOException _) {
      return 0;
    }
  }

  private static boolean joins(int fd, InetSocketAddress local, InetSocketAddress remote) {
    return names(GETPEERNAME, fd, remote) && names(GETSOCKNAME, fd, local);
  }

  private static boolean names(MethodHandle call, int fd, InetSocketAddress expected) {
    byte[] address = new byte[ADDRESS_BYTES];
    MemorySegment length = MemorySegment.ofArray(new int[] {ADDRESS_BYTES});
    try {
      if ((int) call.invokeExact(fd, MemorySegment.ofArray(address), length) != 0) {
        return false;
      }
    } catch (Throwable e) {
      throw new LinkageError("naming a socket", e);
    }
    int family = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder()).getShort();
    return ByteBuffer.wrap(address).getChar(2) == expected.getPort()
        && switch (family) {
          case AF_INET -> isHostOf(expected, Arrays.copyOfRange(address, 4, 8));
          case AF_INET6 -> isHostOf(expected, Arrays.copyOfRange(address, 8, 24));
          default -> false;
        };
  }

  private static boolean isHostOf(InetSocketAddress expected, byte[] host) {
    try {
      return InetAddress.getByAddress(host).equals(expected.getAddress());
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** The start of its {@code tcp_info}, whose first byte is the state; or zeros. */
  private static ByteBuffer infoOf(int fd) {
    byte[] state = new byte[LAST_ACK_RECEIVED + Integer.BYTES];
    MemorySegment length = MemorySegment.ofArray(new int[] {state.length});
    try {
      int _ =
          (int)
              GETSOCKOPT.invokeExact(
                  fd, IPPROTO_TCP, TCP_INFO, MemorySegment.ofArray(state), length);
      return ByteBuffer.wrap(state).order(ByteOrder.nativeOrder());
    } catch (Throwable e) {
      throw new LinkageError("getsockopt", e);
    }
  }
}
