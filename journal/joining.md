# How a robot joins, and how a relay works

A robot used to get a copy of the cluster's folder with a private key in it. Enrolling 500 meant carrying 500 secrets.

| question | options | choice |
|---|---|---|
| How does the robot know the cluster? | trust on first use; a fingerprint in the token; the CA in the token | The CA. The token grows to about 900 characters, but no code ever talks to an unverified server |
| What does joining change? | a new log; a rotation of the key | A rotation. A new log would declare the time before it lost, for every robot that comes out of its crate |
| A robot with no spool, for a log that has begun | let it start; refuse | Refuse, and name `agent reenrol`. It would give two accounts of its numbers. |
| The answer is lost | the token is spent; the same key may ask again | It may ask again until the token expires. The key is on the robot's disk before it is sent |
| Where are tokens kept? | one setting for each token; one for each robot | For each robot. A join then rewrites one short setting, and a new token withdraws the old |
| How does a relay learn the node? | an HTTP proxy's CONNECT; a port for each node; one line with the node's name | The name. CONNECT would let any caller pick the address, and ports change as nodes are added |
| Store and forward? | | No. Only two nodes' disks may acknowledge, so the agent must keep its events anyway |

Not solved: a robot still gets the whole mission, and a relay with no read token does not learn of added nodes.

A tester found that `key revoke` left an unused token working, so a stolen robot could enrol a fresh key. A token now ends when any robot that it names is revoked.
