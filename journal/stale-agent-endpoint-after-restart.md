# The manager kept an endpoint at which the agent no longer listened

**Found by** a rerun of the reproduction scripts. A node's `listen_address` differed from its broadcast address, and the manager had found the agent at the former.
The agent restarted with `agent.listen_address` set to the latter. `status` had `agent_unreachable` with the old address, and backups lacked the node, which made them `incomplete` at RF 1,
still 2 minutes later. A restart of the manager ends it. Nothing wrong is stored or claimed.

**Cause.** `AgentEndpoints.resolveEndpoints` probes only members without an entry. An entry is removed if the member's addresses change or another host ID answers, but never after a failed call.

**Fix.** When a request for a node's state fails, the manager asks at its other address in the background, and switches if the agent answers there.
Calling `removeEndpoint` instead is one line, but falls back to the broadcast address after any transient failure, and that address can be unreachable behind NAT.

**Test.** `AgentEndpointsTest.followsAgentFromTheListenAddressToTheBroadcastAddress`.
