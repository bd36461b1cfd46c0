# Limits of verdicts that no fix can remove

| limit | why | what holds |
|---|---|---|
| An agent of 0.4.0 repeats its fix after a retirement that it has not heard of | Its log is byte for byte that of a robot which reports on, and a verdict depends only on the evidence | In range, it hears of its end and stops. Later releases mark their repeats |
| A shard that loses all its verdicts gets the expired past back as Unknown (K5) | The verdicts and the evidence are both gone | It is never Clear |
| A late emission in an expired second only puts a Clear in question (K22) | The squad's other events of that second are gone, so its total cannot be counted again | The Clear is marked, and pages |
| An earlier collect with no fix leaves an added site Unknown (K62) | Nothing says where it was made | Sites beyond its reach are judged |
