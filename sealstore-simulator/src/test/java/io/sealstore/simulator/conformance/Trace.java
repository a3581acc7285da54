package io.sealstore.simulator.conformance;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the roles sent and received after bootstrap, and the layouts and log that resulted. */
record Trace(
    List<Event> events, List<Layout> layouts, List<Decision> decisions, @Nullable Backup backup) {
  /**
   * A copy of a storage node's disk, taken before {@code eventIndex} while no write was pending.
   */
  record Backup(int eventIndex, String nodeId, int diskNumber) {}

  /** An event with its index in the trace. */
  record Occurrence<M extends Message>(int index, Event event, M message) {}

  Layout getLayout(long epoch) {
    return layouts.get(Math.toIntExact(epoch - 1));
  }

  <M extends Message> List<Occurrence<M>> findSends(Class<M> type, Predicate<M> selector) {
    return findEvents(/* isSend= */ true, type, selector);
  }

  <M extends Message> List<Occurrence<M>> findDeliveries(Class<M> type, Predicate<M> selector) {
    return findEvents(/* isSend= */ false, type, selector);
  }

  Trace withoutEvents(Predicate<Event> selector) {
    return new Trace(
        events.stream().filter(selector.negate()).toList(), layouts, decisions, backup);
  }

  <M extends Message> Trace withReplacedMessages(Class<M> type, UnaryOperator<M> replacer) {
    return withReplacedEvents(event ->
        type.isInstance(event.message())
            ? event.withMessage(replacer.apply(type.cast(event.message())))
            : event);
  }

  Trace withReplacedEvents(UnaryOperator<Event> replacer) {
    return new Trace(events.stream().map(replacer).toList(), layouts, decisions, backup);
  }

  static boolean isSameLayout(Layout first, Layout second) {
    return Arrays.equals(RecordCodec.encode(first), RecordCodec.encode(second));
  }

  /**
   * Only selects the replies that a controller used, which no message shows. The model decides
   * whether they suffice.
   */
  static boolean isRecoveryQuorum(Group group, Collection<Member> repliers) {
    return repliers.stream().filter(group::isNamed).count() > 1
        || repliers.stream().map(Member::nodeId).toList().containsAll(group.getNodeIds());
  }

  private <M extends Message> List<Occurrence<M>> findEvents(
      boolean isSend, Class<M> type, Predicate<M> selector) {
    return IntStream.range(0, events.size())
        .filter(index -> events.get(index).isSend() == isSend)
        .filter(index -> type.isInstance(events.get(index).message()))
        .mapToObj(index ->
            new Occurrence<>(index, events.get(index), type.cast(events.get(index).message())))
        .filter(occurrence -> selector.test(occurrence.message()))
        .toList();
  }
}
