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
