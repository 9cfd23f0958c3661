package io.shredlog.partitions.replica;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.producers.IdleProducers;
import io.shredlog.partitions.producers.ProducerWindow;
import io.shredlog.partitions.retention.Trimmer;
import java.util.concurrent.CompletableFuture;

/** What a replica does during one term as its partition's leader, on its loop. */
final class Leadership {
  final Sequencer sequencer;
  final Admission admission;
  final Trimmer trimmer;
  private final LocalPartition partition;
  private final IdleProducers idleProducers;

  Leadership(Replicas host, LocalPartition partition, long term, PartitionMachine machine) {
    this.partition = partition;
    sequencer = new Sequencer(partition, term, machine, host.node.env().clock(), host.justSealed);
    admission = new Admission(host, partition, term, machine, sequencer);
    trimmer = new Trimmer(host, partition, machine, sequencer);
    idleProducers = new IdleProducers(machine, sequencer, host.producerRoom);
  }

  /** See {@link LocalPartition#offer}. */
  Offer.Reply offer(Offer offer, Offer.Sender sender) {
    ProducerWindow window =
        offer.origin() instanceof Sequence sequence && sequence.idempotent()
            ? sequencer.windowOf(sequence.producerId())
            : null;
    boolean known = window != null;
    return switch (admission.decide(offer, window, sender)) {
      case Admission.Write(EventsEntry entry, ProducerWindow before) ->
          new Offer.Answered(sequencer.write(entry, before), false, known);
      case Admission.Load(EventsEntry entry, long from) ->
          new Offer.Answered(sequencer.load(entry, from), false, known);
      case Admission.Repeated(long baseOffset) ->
          new Offer.Answered(sequencer.acknowledgeRepeat(baseOffset), true, known);
      case Admission.Loaded(long from) ->
          new Offer.Answered(sequencer.acknowledgeLoad(from), false, known);
      case Admission.Refuse(Appender.Result why) ->
          new Offer.Answered(CompletableFuture.completedFuture(why), false, known);
      case Admission.SealAgain() -> new Offer.SealAgain();
    };
  }

  /** Upkeep, once a second while the stream exists. */
  void tick(StreamInfo stream, long nowNanos) {
    sequencer.begin();

    PartitionState state = partition.state();
    if (partition.hasBegun() && !state.migrating() && partition.lacksTrim()) {
      trimmer.repeat(stream);
    }
    if (partition.serves()) {
      trimmer.tick(stream);
      idleProducers.tick(nowNanos);
    }
  }
}
