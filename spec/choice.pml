/*
 * Options of a `do` loop, each one indivisible step that is enabled when the guard of its action holds.
 *
 *   STEP(action(a))            action(a)
 *   ANY(2, action, a)          action(a, 0) or action(a, 1)
 *   ANY_PAIR(2, 3, action, a)  action(a, i, j) for any i < 2 and j < 3
 */
#define STEP(...) :: d_step { __VA_ARGS__; skip }

#define ANY(count, ...) EXPAND_ANY(count, __VA_ARGS__)
#define EXPAND_ANY(count, ...) ANY_##count(__VA_ARGS__)
#define CALL(index, action, ...) STEP(action(__VA_ARGS__ __VA_OPT__(,) index))
#define ANY_1(...) CALL(0, __VA_ARGS__)
#define ANY_2(...) ANY_1(__VA_ARGS__) CALL(1, __VA_ARGS__)
#define ANY_3(...) ANY_2(__VA_ARGS__) CALL(2, __VA_ARGS__)
#define ANY_4(...) ANY_3(__VA_ARGS__) CALL(3, __VA_ARGS__)
#define ANY_5(...) ANY_4(__VA_ARGS__) CALL(4, __VA_ARGS__)
#define ANY_6(...) ANY_5(__VA_ARGS__) CALL(5, __VA_ARGS__)

#define ANY_PAIR(count, ...) EXPAND_ANY_PAIR(count, __VA_ARGS__)
#define EXPAND_ANY_PAIR(count, ...) ANY_PAIR_##count(__VA_ARGS__)
#define ANY_PAIR_1(...) ANY(__VA_ARGS__, 0)
#define ANY_PAIR_2(...) ANY_PAIR_1(__VA_ARGS__) ANY(__VA_ARGS__, 1)
#define ANY_PAIR_3(...) ANY_PAIR_2(__VA_ARGS__) ANY(__VA_ARGS__, 2)
#define ANY_PAIR_4(...) ANY_PAIR_3(__VA_ARGS__) ANY(__VA_ARGS__, 3)
#define ANY_PAIR_5(...) ANY_PAIR_4(__VA_ARGS__) ANY(__VA_ARGS__, 4)
#define ANY_PAIR_6(...) ANY_PAIR_5(__VA_ARGS__) ANY(__VA_ARGS__, 5)

/* Starts process(0) to process(count - 1). The caller declares `index`. */
#define RUN_EACH(count, process) for (index : 0 .. count - 1) { run process(index) }
