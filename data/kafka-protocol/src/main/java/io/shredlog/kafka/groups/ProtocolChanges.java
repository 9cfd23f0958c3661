package io.shredlog.kafka.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.utils.internals.BufferSupplier.NO_CACHING;

import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.coordinator.group.GroupCoordinator;

/** Keeps every partition read while a group changes between the classic protocol and KIP-848. */
final class ProtocolChanges {
  private static final byte CLASSIC_MEMBER = 0;

  private final GroupCoordinator kafka;

  // Each group's latest, until it is answered. An earlier one may never be, if it was sent again.
  private final Map<String, CompletableFuture<?>> staticClassicJoins = new ConcurrentHashMap<>();

  ProtocolChanges(GroupCoordinator kafka) {
    this.kafka = kafka;
  }

  CompletableFuture<JoinGroupResponseData> joinByClassicProtocol(
      Request<JoinGroupRequest> request) {
    return removeItsFormerSelf(request).thenCompose(_ -> sendClassic(request));
  }

  private synchronized CompletableFuture<JoinGroupResponseData> sendClassic(
      Request<JoinGroupRequest> request) {
    var join = request.body().data();
    var reply = kafka.joinGroup(request, join, NO_CACHING);
    if (join.groupInstanceId() != null) {
      staticClassicJoins.put(join.groupId(), reply);
      reply.whenComplete((_, _) -> staticClassicJoins.remove(join.groupId(), reply));
    }
    return reply;
  }

  /**
   * A newcomer waits while a classic group gathers its members. A try at converting it throws them
   * out of their joins, and fails if it is still forming. If the group awaits the newcomer's own
   * classic self, that is removed, or it would be awaited for the whole rebalance time-out.
   */
  CompletableFuture<ConsumerGroupHeartbeatResponseData> joinByNewerProtocol(
      Request<ConsumerGroupHeartbeatRequest> request) {
    var join = request.body().data();
    String instance = join.instanceId();
    return kafka
        .describeGroups(request, List.of(join.groupId()))
        .thenCompose(
            found -> {
              var classic = found.getFirst();
              requireAnswer(classic.errorCode());
              var former =
                  classic.members().stream()
                      .filter(one -> instance != null && instance.equals(one.groupInstanceId()))
                      .findFirst();
              if (former.isEmpty()) {
                return sendNewcomer(request, classic.groupState());
              }
              if (!isGathering(classic.groupState())) {
                return replaceItsClassicSelf(request);
              }
              return remove(request, join.groupId(), former.get().memberId(), instance)
                  .thenCompose(_ -> sendNewcomer(request, classic.groupState()));
            });
  }

  /**
   * The state may be from before a join, or before its group was stored. A static member that is
   * thrown out just once can keep a new group waiting for its whole rebalance time-out.
   */
  private synchronized CompletableFuture<ConsumerGroupHeartbeatResponseData> sendNewcomer(
      Request<ConsumerGroupHeartbeatRequest> request, String state) {
    var join = request.body().data();
    if (isGathering(state) || staticClassicJoins.containsKey(join.groupId())) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
    return kafka.consumerGroupHeartbeat(request, join);
  }

  private static boolean isGathering(String state) {
    return state.equals(GroupState.PREPARING_REBALANCE.toString());
  }

  /**
   * Taking its own place starts no rebalance, and the converted group forgets one that was due. So
   * once it has been accepted, it leaves and joins as a newcomer.
   */
  private CompletableFuture<ConsumerGroupHeartbeatResponseData> replaceItsClassicSelf(
      Request<ConsumerGroupHeartbeatRequest> request) {
    var join = request.body().data();
    return kafka
        .consumerGroupHeartbeat(request, join)
        .thenCompose(
            reply ->
                reply.errorCode() != Errors.NONE.code()
                    ? completedFuture(reply)
                    : remove(request, join.groupId(), reply.memberId(), join.instanceId())
                        .thenCompose(_ -> kafka.consumerGroupHeartbeat(request, join)));
  }

  /**
   * A static member that comes back under the classic protocol first leaves, so that its group
   * rebalances. If it took its own place, the coordinator could turn the group classic as though
   * every member had its partitions, and one that was still waiting would never be told.
   */
  private CompletableFuture<Void> removeItsFormerSelf(Request<JoinGroupRequest> request) {
    var join = request.body().data();
    String instance = join.groupInstanceId();
    if (instance == null || !join.memberId().equals(JoinGroupRequest.UNKNOWN_MEMBER_ID)) {
      return Futures.done();
    }
    return membersIfOfNewerKind(request, join.groupId())
        .thenCompose(
            members ->
                members.stream()
                    .filter(one -> instance.equals(one.instanceId()))
                    .filter(one -> one.memberType() != CLASSIC_MEMBER)
                    .findFirst()
                    .map(
                        former ->
                            requireWelcome(request)
                                .thenCompose(
                                    _ ->
                                        remove(
                                            request, join.groupId(), former.memberId(), instance)))
                    .orElseGet(Futures::done));
  }

  /**
   * Fails as the join would. Without its instance's name, a join to a group of the newer kind is
   * checked, asked to come again with an id, and forgotten.
   */
  private CompletableFuture<Void> requireWelcome(Request<JoinGroupRequest> request) {
    var nameless = request.body().data().duplicate().setGroupInstanceId(null);
    return kafka
        .joinGroup(request, nameless, NO_CACHING)
        .thenAccept(
            reply -> {
              if (reply.errorCode() != Errors.MEMBER_ID_REQUIRED.code()) {
                Errors.forCode(reply.errorCode()).maybeThrow();
              }
            });
  }

  private CompletableFuture<Void> remove(
      Request<?> request, String group, String memberId, String instance) {
    var member = new MemberIdentity().setMemberId(memberId).setGroupInstanceId(instance);
    return kafka
        .leaveGroup(
            request, new LeaveGroupRequestData().setGroupId(group).setMembers(List.of(member)))
        .thenAccept(left -> Errors.forCode(left.errorCode()).maybeThrow());
  }

  CompletableFuture<List<ConsumerGroupDescribeResponseData.Member>> membersIfOfNewerKind(
      Request<?> request, String group) {
    return kafka
        .consumerGroupDescribe(request, List.of(group))
        .thenApply(
            found -> {
              requireAnswer(found.getFirst().errorCode());
              return found.getFirst().members();
            });
  }

  /** A group of the other kind is not found. */
  private static void requireAnswer(short errorCode) {
    if (errorCode != Errors.GROUP_ID_NOT_FOUND.code()) {
      Errors.forCode(errorCode).maybeThrow();
    }
  }
}
