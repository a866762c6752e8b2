-- KEYS: two accounts and a receipt. ARGV: cents. A repeat gets the first answer, and moves nothing.
local receipt = redis.call('GET', KEYS[3])
if receipt then return cjson.decode(receipt).outcome end
local outcome = 'declined'
if tonumber(redis.call('GET', KEYS[1])) >= tonumber(ARGV[1]) then
  outcome = 'paid'
  if redis.call('DECRBY', KEYS[1], ARGV[1]) < 0 then outcome = 'overdrawn' end
  redis.call('INCRBY', KEYS[2], ARGV[1])
end
redis.call('SET', KEYS[3], cjson.encode({outcome = outcome}))
return outcome
