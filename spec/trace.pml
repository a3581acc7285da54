/*
 * For drivers that are generated from a trace of the Java roles. Such a driver has no choices. It blocks at the first
 * step that the model does not allow, and the last number that it printed identifies that step.
 */
#define TRACE_STEP(number, ...) printf("step %d\n", number); d_step { __VA_ARGS__; skip };
#define TRACE_END printf("accepted\n")

/* An action runs as a process, because SPIN's time to parse is quadratic in the number of expanded inlines. */
#define TRACE_ACTION(action, ...) \
    proctype call_##action(byte argument0, argument1, argument2) { d_step { action(__VA_ARGS__); skip } }
#define TRACE_CALL(number, action, ...) printf("step %d\n", number); run call_##action(__VA_ARGS__); _nr_pr == 1;
