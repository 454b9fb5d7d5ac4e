-- Holds a request until a node is primary. The timeout covers an automatic
-- failover, and is below the 60 s after which the AWS SDKs give up on a response.
local timeout_milliseconds = 30000
local poll_milliseconds = 100

core.register_action("wait_for_primary", { "http-req" }, function(transaction)
    for _ = 1, timeout_milliseconds // poll_milliseconds do
        core.msleep(poll_milliseconds)
        if transaction.f:nbsrv("primary") > 0 then
            return
        end
    end
end)
