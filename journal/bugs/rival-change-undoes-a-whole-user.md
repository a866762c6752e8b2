# One site's change of a user undid the other's

**Found by** a model testing users across a cut link.

**Showed** A new password at one site undid a lower access at the other. After a promotion, any change at the new primary undid a removal that it had not heard of. Nothing reported the loser.

**Cause** One whole account won, by a total order. [Weights](earlier-change-undoes-a-removal.md) had been the first patch.

**Invariant** A change of one field gives way only to a change of that field which knew of it, or to a rival that is at least as cautious.

**Fix** For each field, a record keeps each site's last change, and whether a later one has replaced it. The changes that stand are the rivals. The most cautious wins, and `status` names the user until a command drops the others.
What a first record takes from a file ranks below every change.

**Rejected** A weighted count for each field cannot tell a rival from a successor: a site that lowers an access and raises it again outweighs the other's lowering. Dates trust clocks.

**Cost** A record has five entries for each site that has changed it. Of two new passwords one must lose.

**Tests** `UserRulesInACut`, `Users.ANewPasswordAtOneSiteAndALowerAccessAtTheOtherBothStand`, `test_rival_changes_in_a_cut_are_merged_cautiously_and_reported`, and `users.pml`.
