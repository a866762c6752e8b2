# A second filtered promotion hides the first

**Found by** a model testing the operator's tools.

**Showed** A copy of one prefix was promoted, and seeded a copy of two, which was promoted in turn. It never had the second prefix's old keys, but `rejoin --reseed` emptied their only copy for it, and exported nothing.

**Cause** A log remembered one widening, so its own promotion replaced the one that it had from its seed.

**Fix** A widening keeps the one before it. Rejoining, seeding and shipping look for the latest that left out any of the keys in question.

**Test** `test_a_second_promotion_of_a_filtered_copy_remembers_what_the_first_lacked`, which failed before.

**Wrong guesses** None.

**Cost** One more field in the directory and in a seed.
