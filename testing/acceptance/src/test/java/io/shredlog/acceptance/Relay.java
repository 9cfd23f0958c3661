package io.shredlog.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** Passes connections on to one of the test's own nodes, and can silently drop all traffic. */
public final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile URI node;
  private volatile boolean cut;

  public Relay(String nodeUrl) throws IOException {
    node = URI.create(nodeUrl);
    Thread.startVirtualThread(this::accept);
  }

  public String url() {
    return node.getScheme() + "://" + node.getHost() + ":" + listener.getLocalPort();
  }

  /** Later connections go there. */
  public void redirect(String nodeUrl) {
    node = URI.create(nodeUrl);
  }

  public void cut(boolean on) {
    cut = on;
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(node.getHost(), node.getPort());
        Thread.startVirtualThread(() -> pump(client, server));
        Thread.startVirtualThread(() -> pump(server, client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      for (int read = 0; read >= 0; read = from.getInputStream().read(buffer)) {
        to.getOutputStream().write(buffer, 0, cut ? 0 : read);
      }
    } catch (IOException closed) {
      // Either end hung up.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
