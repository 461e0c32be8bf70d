# When a promotion needs no statement

## The problem

In 0.7.0 a strict pair's warm site was promoted with no statement whenever its own log said `paired`. That let both sites serve after a broken switch ([K852](bugs/K852-both-sites-promoted.md)) and after `site alone` ([K853](bugs/K853-dropped-partner-promoted.md)). In both cases the operator had truly stopped the site that was later promoted.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Log the intent to switch, and have the partner confirm it first. | It mends K852 alone, and costs a record, a format and a round trip. |
| A witness at a third place | It would need no statement at all, but is another service to run. |
| Let the dropped copy yield, and not the live site. | Both have served by then, so writes are lost either way. Clients that met the promoted site never go back. |
| Always ask for the statement. | It is the simplest, but it ends unattended promotion of a strict pair. A script would then always state what it cannot know, after a restart too. |
| **Ask unless the live site has lately assured this primary.** | Chosen. Stopping a site then fences it, whether it is live or warm. No stored format changes. |

## What the rule needs

Having heard any question is not enough. One may have waited in a queue since before the stop, or come from a deposed primary. So the question names the warm primary's reign, and the live primary names it only after two standbys have confirmed a later stamp, and while no command is under way.

An assurance lasts for a minute. No invariant needs that limit. It bounds the harm of a false `--partner-is-never-promoted`, when the partner runs on behind a cut link: such a partner cannot tell `site alone` from the live site's death.

## Why the checks missed it

The model and the simulator both took the first statement to cover the other site's whole future, so any second ending made it false. Now an operator who has stopped the other site has told the truth. With only that change, the model breaks `one_site_serves` in two commands, or in three without `site alone`, and the simulator in 11 of 50 seeds.
