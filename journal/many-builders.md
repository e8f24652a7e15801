# Many builders for one upload

A model designed, wrote and measured this.

## The question for separate machines

On one host all nodes share the same cores, and no link is a limit. So only separate machines can answer this: is a replace by `almanac upload` three times as fast as
in 0.2.0 on 20 serving machines, what bounds it, and what does a killed node of each role cost it?

## On separate machines
