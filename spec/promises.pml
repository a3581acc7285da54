/*
 * The promises of the product, as named assertions. Each variable is always 0 and outside the state
 * vector: asserting it puts the name of the violated promise into the verifier's output.
 */
hidden byte promise1_durability;
hidden byte promise2_serializability;
hidden byte promise3_consistent_prefix;
hidden byte promise4_write_once;
hidden byte promise5_no_silent_loss;

#define CHECK(promise, condition) if :: !(condition) -> assert(promise) :: else -> skip fi

/* Fails the search that defines `witness` as 1 where `condition` holds, which shows that state to be reachable. */
hidden byte witness_reached;
#define REACH(witness, condition) CHECK(witness_reached, !(IS_DEFINED(witness) && (condition)))
#define IS_DEFINED(name) EXPAND_IS_DEFINED(name)
#define EXPAND_IS_DEFINED(value) SELECT_SECOND(DEFINED_AS_##value, false)
#define DEFINED_AS_1 unused, true
#define SELECT_SECOND(...) EXPAND_SELECT_SECOND(__VA_ARGS__)
#define EXPAND_SELECT_SECOND(first, second, ...) second
