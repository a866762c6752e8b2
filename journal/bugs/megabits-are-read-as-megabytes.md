# A rate in megabits was read as megabytes

**Found by** a model testing the settings.

**Showed** A peer's `rate = "100Mb/s"` allowed 100,000,000 bytes a second, eight times what a link of that name carries.

**Cause** Units ignored case.

**Fix** A rate whose unit ends in a small `b` is refused. Reading it as bits would have cut a running site's `100mb/s` to an eighth without a word. Sizes are never given in bits, so `512mb` stays.
We looked for its kind in the other units, and found one: a value that rounded to zero, such as `0.1B/s`, became no limit. That is refused too.

**Test** The unit tests of `ParseRate`, and the tester's script, which fails on 0.4.1.

**Cost** A node whose file has such a rate does not start until it is corrected. The manual never listed that spelling.
