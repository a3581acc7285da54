package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Preempted;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.conformance.Trace.Occurrence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Looks ahead in a trace for what the layout model needs to know in advance: the order of the
 * ballots, the requests that became votes, and the replies that their receivers counted.
 */
final class PaxosAttempts {
  private record Attempt(long epoch, Ballot ballot) {}

  private final Trace trace;
  private final List<Attempt> attempts;
  private final Map<Integer, List<Event>> votesByRequestIndex = new HashMap<>();
  private final Set<Integer> countedIds = new HashSet<>();
  private final Map<Integer, Event> queriesByReportId = new HashMap<>();

  PaxosAttempts(Trace trace) {
    this.trace = trace;
    attempts =
        trace.findSends(Prepare.class, request -> request.epoch() > 0).stream()
            .map(sent -> new Attempt(sent.message().epoch(), sent.message().ballot()))
            .distinct()
            .sorted(Comparator.comparing(Attempt::ballot))
            .toList();
    trace.findSends(Promise.class, reply -> reply.epoch() > 0).forEach(this::linkPromise);
    for (Occurrence<Accepted> sent : trace.findSends(Accepted.class, reply -> reply.epoch() > 0)) {
      Predicate<Message> isRequest = matchAccept(sent.message().epoch(), sent.message().ballot());
      linkVote(findRequest(sent, isRequest), sent.event());
    }
    attempts.forEach(this::countVotes);
    trace.findSends(LayoutQuery.class, query -> query.epoch() > 0).stream()
        .map(Occurrence::event)
        .filter(this::isFollowedByVote)
        .forEach(this::countReports);
  }

  int getCount() {
    return attempts.size();
  }

  int getNumber(long epoch, Ballot ballot) {
    return attempts.indexOf(new Attempt(epoch, ballot));
  }

  /**
   * Returns the sends that prove that the request delivered at {@code index} took effect. A vote is
   * a step at that delivery, because its reply waits for an fsync and can be overtaken.
   */
  List<Event> getVotes(int index) {
    return votesByRequestIndex.getOrDefault(index, List.of());
  }

  boolean isCounted(Event reply) {
    return countedIds.contains(reply.transmissionId());
  }

  /** Returns the send of the query that counted {@code report}, or null. */
  Event findQuery(Event report) {
    return queriesByReportId.get(report.transmissionId());
  }

  private void linkPromise(Occurrence<Promise> sent) {
    Promise promise = sent.message();
    int index = findRequest(sent, new Prepare(promise.epoch(), promise.ballot())::equals);
    linkVote(index, sent.event());
    // A crash can leave an accepted layout on the disk without an Accepted.
    if (index >= 0 && !promise.acceptedBallot().equals(Ballot.NONE)) {
      var bound = new Occurrence<>(index, sent.event(), promise);
      linkVote(
          findRequest(bound, matchAccept(promise.epoch(), promise.acceptedBallot())), sent.event());
    }
  }

  private void linkVote(int requestIndex, Event evidence) {
    votesByRequestIndex.computeIfAbsent(requestIndex, _ -> new ArrayList<>()).add(evidence);
  }

  /** Returns the index of the last matching delivery before {@code reply} that was not refused. */
  private int findRequest(Occurrence<?> reply, Predicate<Message> selector) {
    for (int index = reply.index() - 1; index >= 0; index--) {
      Event event = trace.events().get(index);
      if (!event.isSend()
          && event.getNodeId().equals(reply.event().getNodeId())
          && selector.test(event.message())
          && !isRefusal(trace.events().get(index + 1), event.actor())) {
        return index;
      }
    }
    return -1;
  }

  private static boolean isRefusal(Event event, Member acceptor) {
    return event.isSend()
        && event.actor().equals(acceptor)
        && (event.message() instanceof Preempted || event.message() instanceof NewLayout);
  }

  private static Predicate<Message> matchAccept(long epoch, Ballot ballot) {
    return message ->
        message instanceof Accept accept
            && accept.epoch() == epoch
            && accept.ballot().equals(ballot);
  }

  private void countVotes(Attempt attempt) {
    Group servers = trace.getLayout(attempt.epoch()).layoutServers();
    countUntilQuorum(
        servers,
        trace.findDeliveries(
            Promise.class, reply -> attempt.equals(new Attempt(reply.epoch(), reply.ballot()))),
        Promise::acceptor);
    countUntilQuorum(
        servers,
        trace.findDeliveries(
            Accepted.class, reply -> attempt.equals(new Attempt(reply.epoch(), reply.ballot()))),
        Accepted::acceptor);
  }

  private <M extends Message> void countUntilQuorum(
      Group servers, List<Occurrence<M>> replies, Function<M, Member> getVoter) {
    Map<String, Member> voters = new HashMap<>();
    for (Occurrence<M> reply : replies) {
      Member voter = getVoter.apply(reply.message());
      if (!Trace.isRecoveryQuorum(servers, voters.values())
          && voters.putIfAbsent(voter.nodeId(), voter) == null) {
        countedIds.add(reply.event().transmissionId());
      }
    }
  }

  /** Other queries have no effect, and their layout may never have reached the disk. */
  private boolean isFollowedByVote(Event query) {
    long epoch = ((LayoutQuery) query.message()).epoch();
    return votesByRequestIndex.keySet().stream()
        .filter(index -> index >= 0)
        .map(trace.events()::get)
        .filter(request -> request.actor().equals(query.actor()))
        .anyMatch(request ->
            epoch
                == (request.message() instanceof Prepare prepare
                    ? prepare.epoch()
                    : ((Accept) request.message()).epoch()));
  }

  /** A query keeps the latest report of each server. */
  private void countReports(Event query) {
    var request = (LayoutQuery) query.message();
    Group servers = trace.getLayout(request.epoch()).layoutServers();
    Map<String, Occurrence<LayoutReport>> reports = new HashMap<>();
    for (Occurrence<LayoutReport> report :
        trace.findDeliveries(
            LayoutReport.class, reply -> reply.requestId() == request.requestId())) {
      reports.put(report.message().server().nodeId(), report);
      if (Trace.isRecoveryQuorum(
          servers, reports.values().stream().map(reply -> reply.message().server()).toList())) {
        break;
      }
    }
    reports
        .values()
        .forEach(report -> queriesByReportId.put(report.event().transmissionId(), query));
  }
}
