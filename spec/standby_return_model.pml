/*
 * Rule 19: a primary whose layout servers were all stopped during a forced failover admits no
 * request afterwards. Time passes in ticks, and each node counts the age of its confirmation. Each
 * node has one outstanding query, whose answers can be delayed for any time.
 */
#include "promises.pml"
#include "choice.pml"

#define SERVER_COUNT 2
#define GATEWAY SERVER_COUNT
#define NODE_COUNT 3
#define ACCEPTOR_COUNT 3
#define LEASE_TICKS 2

hidden byte former_primary_admits_nothing;

typedef Node {
  bool isStopped;
  byte age; /* of its confirmation */
  byte queryAge;
  bool isAnswered;
  byte reportMask /* the standby's layout servers that have reported no later term */
}

Node nodes[NODE_COUNT];
byte acceptedMask; /* the standby's layout servers that have accepted the failover */
byte stoppedTicks;
bool isForced;
bool awaitsTakeover; /* this cluster is the successor in a switchover, so its peer is a standby already */
bool hasNewStandby; /* the acceptors are then those of the previous standby */
bool wasRestarted[SERVER_COUNT]; /* used only by a witness */

hidden byte loopIndex;

#define own nodes[index]
#define isValid(index) (nodes[index].age < LEASE_TICKS)
#define hasQuorum(mask) ((mask) == 3 || (mask) >= 5)
#define isPromoted hasQuorum(acceptedMask)
#define areAllStopped (nodes[0].isStopped && nodes[1].isStopped)

/* SuspensionAwareClock: the monotonic clock or the wall clock of a stopped process keeps running. */
inline pass_tick() {
  true ->
  for (loopIndex : 0 .. NODE_COUNT - 1) {
#ifdef MUTANT_RULE_19_SUSPENSION_STOPS_LEASE_CLOCK
    nodes[loopIndex].age = (isValid(loopIndex) && !nodes[loopIndex].isStopped -> nodes[loopIndex].age + 1 : nodes[loopIndex].age);
#else
    nodes[loopIndex].age = (isValid(loopIndex) -> nodes[loopIndex].age + 1 : LEASE_TICKS);
#endif
    nodes[loopIndex].queryAge = (nodes[loopIndex].queryAge < LEASE_TICKS -> nodes[loopIndex].queryAge + 1 : LEASE_TICKS)
  }
  stoppedTicks = (areAllStopped && stoppedTicks < LEASE_TICKS -> stoppedTicks + 1 : stoppedTicks)
}

/* RoleConfirmer.refreshLease */
inline renew_lease(index) {
#if defined(MUTANT_RULE_19_PAUSE_KEEPS_ROLE)
  index < SERVER_COUNT && !own.isStopped ->
#elif defined(MUTANT_RULE_19_GATEWAY_RENEWS_LEASE)
  !own.isStopped && isValid(index) ->
#else
  index < SERVER_COUNT && !own.isStopped && isValid(index) ->
#endif
  own.age = 0
}

/* RoleLease.recordProposal. The mirror's request may have waited for any time. */
inline take_over(index) {
  awaitsTakeover && !own.isStopped ->
#ifdef MUTANT_RULE_19_SUCCESSOR_TAKES_LEASE
  own.age = 0;
#endif
  awaitsTakeover = false
}

/* RoleChanges.planStart, at the controller. The new standby reports no later term to any query. */
inline replace_standby(index) {
  !hasNewStandby && !awaitsTakeover && !own.isStopped ->
#ifdef MUTANT_RULE_19_REPLACEMENT_STARTS_LEASE
  own.age = 0;
#endif
  hasNewStandby = true
}

inline stop_node(index) {
  !own.isStopped -> own.isStopped = true
}

/* --confirm-primary-stopped: the layout servers stay stopped until the failover is decided. */
inline resume_node(index, isRestart) {
  own.isStopped && (index == GATEWAY || !isForced || isPromoted) ->
  own.isStopped = false;
  stoppedTicks = (index == GATEWAY -> stoppedTicks : 0);
  if
  :: isRestart ->
#ifdef MUTANT_RULE_19_RESTART_KEEPS_ROLE
     own.age = 0;
#else
     own.age = LEASE_TICKS;
#endif
#ifdef WITNESS_ROLLING_RESTART
     if
     :: index < SERVER_COUNT -> wasRestarted[index] = true
     :: else -> skip
     fi;
#endif
     own.queryAge = LEASE_TICKS;
     own.isAnswered = false;
     own.reportMask = 0
  :: else -> skip
  fi
}

inline send_query(index) {
  !own.isStopped && !awaitsTakeover ->
  own.queryAge = 0;
  own.isAnswered = false;
  own.reportMask = 0
}

inline answer_query(index, server) {
#ifdef MUTANT_RULE_19_UNCONFIRMED_SERVER_CONFIRMS
  !nodes[server].isStopped ->
#else
  !nodes[server].isStopped && isValid(server) ->
#endif
  own.isAnswered = true
}

/* RoleConfirmer.handleTermQuery, at the standby. Acceptor 0 is the first to learn the decision. */
inline report_term(index, acceptor) {
#ifdef MUTANT_RULE_19_REPORT_IGNORES_VOTE
  !(acceptor == 0 && isPromoted) ->
#else
  !((acceptedMask >> acceptor) & 1) ->
#endif
  own.reportMask = own.reportMask | (1 << acceptor)
}

inline receive_answers(index) {
#ifdef MUTANT_RULE_19_ONE_REPORT_CONFIRMS
  !own.isStopped && (own.isAnswered || own.reportMask != 0) ->
#elif defined(MUTANT_RULE_19_NEW_STANDBY_CONFIRMS_ALONE)
  !own.isStopped && (own.isAnswered || hasQuorum(own.reportMask) || (hasNewStandby && index < SERVER_COUNT)) ->
#else
  !own.isStopped && (own.isAnswered || hasQuorum(own.reportMask)) ->
#endif
#ifdef MUTANT_RULE_19_LEASE_STARTS_AT_ANSWER
  own.age = 0;
#else
  own.age = (own.queryAge < own.age -> own.queryAge : own.age);
#endif
  own.isAnswered = false;
  own.reportMask = 0
}

/* RoleChanges.planFailover */
inline force_failover() {
#if defined(WITH_RUNNING_PRIMARY)
  !isForced ->
#elif defined(MUTANT_RULE_19_FAILOVER_WITHOUT_WAIT)
  !isForced && areAllStopped ->
#else
  !isForced && stoppedTicks == LEASE_TICKS ->
#endif
  isForced = true
}

inline accept_failover(acceptor) {
  isForced ->
  acceptedMask = acceptedMask | (1 << acceptor)
}

/* StandbyGate.findRefusal */
inline admit_request() {
  !nodes[GATEWAY].isStopped && isValid(GATEWAY) ->
  CHECK(former_primary_admits_nothing, !isPromoted);
  REACH(WITNESS_ROLLING_RESTART, wasRestarted[0] && wasRestarted[1] && isValid(0) && isValid(1))
}

active proctype clusterPair() {
  if
  :: skip
  :: d_step {
       awaitsTakeover = true;
       for (loopIndex : 0 .. NODE_COUNT - 1) {
         nodes[loopIndex].age = LEASE_TICKS;
         nodes[loopIndex].queryAge = LEASE_TICKS
       }
       skip
     }
  fi;
  do
  ANY(SERVER_COUNT, take_over)
  ANY(SERVER_COUNT, replace_standby)
  STEP(pass_tick())
  ANY(NODE_COUNT, renew_lease)
  ANY(NODE_COUNT, stop_node)
  ANY_PAIR(NODE_COUNT, 2, resume_node)
  ANY(NODE_COUNT, send_query)
  ANY_PAIR(NODE_COUNT, SERVER_COUNT, answer_query)
  ANY(NODE_COUNT, receive_answers)
#ifndef WITH_DEAD_STANDBY
  ANY_PAIR(SERVER_COUNT, ACCEPTOR_COUNT, report_term)
  STEP(force_failover())
  ANY(ACCEPTOR_COUNT, accept_failover)
#endif
  STEP(admit_request())
  od
}
