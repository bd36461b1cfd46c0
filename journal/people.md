# Named tokens and confinement

## The problem

Two shared tokens let whoever could acknowledge an incident also retire another region's drones, and the audit log believed any name.

## Decisions

None was measured against a rival.

| question | chosen | lost, and why |
|---|---|---|
| How to confine a reader | Its regions are the scope that `region=R` already gives every route. `Rights` lists the routes, and closes any other | Filtering each answer afterwards: counts and roll-ups cannot be filtered |
| How names reach all regions | Each commits alone and offers its list. The later word of a name holds, and a removal stays as a word | An order of all regions: no name could be removed during any cut |
| An unknown name in a request | 403, like another region's | 404 with "did you mean", which spells out the other regions' roster |
| A confined change of the mission | The home compares the configuration before and after | Going by the name of the nodes that commit it: [they may serve other regions](bugs/confined-order-changes-others.md) |
| The mission that commands download | Only what the caller may see; other names travel with the records | Keeping every number and name, and blanking the rest: [it leaked the names](bugs/names-of-other-regions.md) |
| A disk or a restore from before a removal | Named tokens wait for the control group, and after a restore for `resume`. Regions give each other the list again every ten seconds | Keeping the list in the node's folder, which a restore onto new machines loses too |
