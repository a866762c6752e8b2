# A script's map put its connection out of step

**Found by** a model testing the clients.

**Showed** A script returned a map of a weak table. The header gave more pairs than followed, so later replies were taken for the rest.

**Cause** Cause 12: the pairs were counted in one walk and encoded in another, between whose steps the collector ran.

**Fix** They are counted as they are encoded, and the header goes in afterwards.

**Test** `ScriptsTest.AMapHasAsManyPairsAsItSaysThoughTheCollectorEmptiesIt`.

**Wrong guesses** The test's first form passed without the fix: it made too little garbage to start the collector.

**Cost** None.
