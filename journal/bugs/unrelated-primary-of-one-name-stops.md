# An unrelated primary with the same name and peer stops (open)

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, a second primary was given the first one's name and standby. It stopped being a primary; under another name it went on. The first went on shipping.

**Cause** A primary that was rebuilt on empty disks looks the same, and must stop, or it would answer nil for keys that its peer holds.

**Fix** Not tried. The two differ only while the first is alive, and a rebuilt site beside a surviving old one should still stop. Give clusters distinct names.

**Test** `OpenBug.AnUnrelatedPrimaryOfTheSameNameStops`, expected to fail.

**Wrong guesses** None.

**Cost** None.
