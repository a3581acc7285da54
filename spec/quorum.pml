/* Sets of small integers as bit masks, and the quorums of rule 4. */
#ifndef TOLERANCE
#define TOLERANCE 1          /* f, which is 1 or 2 */
#endif
#define GROUP_SIZE (2 * TOLERANCE + 1)
#define NONE 255

#define SET_OF(element) (1 << (element))
#define CONTAINS(set, element) (((set) & SET_OF(element)) != 0)
#define ADD(set, element) set = (set) | SET_OF(element)
#define ADD_IF(condition, set, element) set = (set) | ((condition) -> SET_OF(element) : 0)
#define WITHOUT(set, element) ((set) & ~SET_OF(element))
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define WITHOUT_LOWEST(set) ((set) & ((set) - 1))
#if TOLERANCE == 1
#define HAS_MORE_THAN_F(set) (WITHOUT_LOWEST(set) != 0)
#else
#define HAS_MORE_THAN_F(set) (WITHOUT_LOWEST(WITHOUT_LOWEST(set)) != 0)
#endif

/* The count stops at f, so that faults beyond the tolerance add no states. */
#define COUNT_FAULT(count) count = (count < TOLERANCE -> count + 1 : count)

/*
 * `replied` are the nodes that replied or are declared lost, and `current` those that replied as the named
 * incarnation.
 */
#ifdef MUTANT_RULE_4_PLAIN_MAJORITY
#define IS_RECOVERY_QUORUM(group, replied, current) HAS_MORE_THAN_F((replied) & (group))
#else
#define IS_RECOVERY_QUORUM(group, replied, current) \
    (HAS_MORE_THAN_F((current) & (group)) || IS_SUBSET(group, replied))
#endif

/* A seal must only meet the f+1 replicas of every write and barrier, so it may miss f named incarnations. */
#if defined(MUTANT_RULE_4_SEAL_WITH_ANY_MEMBER)
#define MEETS_WRITE_QUORUMS(group, current) (((group) & (current)) != 0)
#elif defined(MUTANT_RULE_4_SEAL_NEEDS_MAJORITY)
#define MEETS_WRITE_QUORUMS(group, current) false
#else
#define MEETS_WRITE_QUORUMS(group, current) (!HAS_MORE_THAN_F((group) & ~(current)))
#endif
#define IS_SEAL_QUORUM(group, replied, current) \
    (MEETS_WRITE_QUORUMS(group, current) || IS_RECOVERY_QUORUM(group, replied, current))

/* The mutant trusts a restarted member whose disk looks intact, and is checked where every stop is clean. */
#ifdef MUTANT_RULE_4_TRUST_CLEAN_STOP
#define IS_CURRENT(node, epoch) (IS_NAMED(node, epoch) || !LACKS_START_RECORD(node, epoch))
#else
#define IS_CURRENT(node, epoch) IS_NAMED(node, epoch)
#endif

#define MAY_DECLARE_LOST(lost, node) (!CONTAINS(lost, node) && !HAS_MORE_THAN_F((lost) | SET_OF(node)))

/* A member that is declared lost and has not replied counts as an empty disk. */
#ifdef MUTANT_RULE_4_LOST_MEMBER_IS_NO_FAULT
#define LOST_DISKS(lost, replied) 0
#else
#define LOST_DISKS(lost, replied) ((lost) & ~(replied))
#endif

#ifdef MUTANT_RULE_4_NO_REFUSAL
#define IS_REFUSED(group, without_start_record) false
#else
#define IS_REFUSED(group, without_start_record) HAS_MORE_THAN_F((without_start_record) & (group))
#endif
