# A dated deadline came up to 100 ms before the site's date reached it

**Found by** a model checking a record of requests.

**Showed** After all clocks were set back 90 ms, keys set with `PXAT` expired 88 ms before `TIME` reached their date.

**Cause** A log kept its old distance from the date while that was within 100 ms, and translated clients' dates by it.

**Fix** A log's date follows the site's as soon as it is ahead, if the machines' clocks bear that out under the present ruler. Without that condition, a change of ruler would move `PEXPIRETIME` by a millisecond or two.

**Test** `DatedDeadline.IsNotEarlyAfterASmallStepOfTheClocks`, which failed before.

**Cost** Each step back of over 5 ms costs a log a term, and moves `PEXPIRETIME` of older keys by the step, as larger steps always did.

**Wrong guess** That the date need never follow forward. An attacking model switched to a site with slower clocks and back, which moved every deadline's date for good. A promotion now returns to an earlier distance if the new site's date allows it. See `DatedDeadline.HasItsDateAgainAfterAVisitToSlowerClocks`.

**Left** A log's date may still be behind, after [promotions](promotions-make-keys-late.md).
