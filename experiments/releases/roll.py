#!/usr/bin/env python3
"""Usage: roll.py OLD/bin/almanac NEW/bin/almanac FOLDER PORT. See README.md."""
import sys
from concurrent.futures import ThreadPoolExecutor
from rig import *

old, new, home, port = sys.argv[1:5]


class Editing:
    """Edits tables, and looks each edit up at any node, for as long as the block runs."""

    def __init__(self, *tables): self.tables, self.done, self.pool = tables, threading.Event(), ThreadPoolExecutor()
    def __enter__(self): self.writers = [self.pool.submit(self.write, t) for t in self.tables]
    def __exit__(self, *_): self.done.set(); [writer.result() for writer in self.writers]

    def write(self, t):
        while not self.done.wait(.1):
            t.edit()
            edited = {k: row for k, row in t.edits.items() if not row or row[1]}
            t.check_lookups('an edit', list(edited), {k: row for k, row in edited.items() if row})


def race(t, rows, node, path='/replace'):
    with Editing(t): return c.ok('POST', t.path + path, t.csv(rows), key=uuid.uuid4().hex, node=node)


def took(t, rows, reply):
    t.version = max(t.version, reply['version']) - 1
    t.took(rows, reply | {'version': t.version + 1})


def check_report(t):
    listed = [e for e in t.listing(f'/uploads/{t.upload}/edits', 'edits') if e['kind'] == 'kept_merged']
    t.same('kept merges', {e['key']: (e['after']['a'], e['after']['b']) for e in listed}, t.standing)


def upload_at(node, approver, tag):
    """A new file, a nightly one and a review, each under edits."""
    for t in (large, sharded):
        rows = t.whole(tag); took(t, rows, race(t, rows, node)); t.check_some(f'{tag} whole'); check_report(t)
        t.merge(stands=True)
        rows = t.nightly(tag + 'n'); reply = race(t, rows, node); took(t, rows, reply); t.check_some(f'{tag} nightly')
        count('nightly files with a count of changes', 'changed' in reply)
    rows = large.nightly(tag + 'r') if approver is c.nodes[0] else large.whole(tag + 'r')
    review = race(large, rows, node, '/replace?review=true')
    large.check_export('in review', (rows | large.standing, large.edits, large.columns), f'/uploads/{review["upload"]}/export')
    took(large, rows, c.ok('POST', f'{large.path}/uploads/{review["upload"]}/approve', key=uuid.uuid4().hex, node=approver))
    large.check(f'{tag} review')


def restart(almanac, node):
    cli(almanac, 'cluster', 'prepare-stop', node['id'], '--dir', home)
    pid = c.pid(node); os.kill(pid, signal.SIGTERM)
    while os.path.exists(f'/proc/{pid}/exe'): time.sleep(.2)
    cli(almanac, 'up', '--dir', home)


def builds(): return ['new' if os.path.dirname(os.path.dirname(os.path.realpath(new))) in open(f'/proc/{c.pid(n)}/cmdline').read() else 'old' for n in c.nodes]


try:
    c = start(old, home, port)
    c.ok('PUT', '/v1/tenants/acme', {})
    small, large, sharded = Table(c, 'small', 300, odd=' é,"/'), Table(c, 'large', 400_000, 80), Table(c, 'sharded', 45_000, 900)
    for t in (small, large, sharded): t.replace(t.whole('A')); t.edit()
    sharded.write('PATCH', '', {'shards': 4, 'copies': 2})
    with Editing(small):
        restart(new, c.nodes[0]); log(builds())
        upload_at(c.nodes[0], c.nodes[1], 'B'); log('uploaded at the new node', len(findings))
        upload_at(c.nodes[1], c.nodes[0], 'C'); log('uploaded at an old node', len(findings))
    with Editing(small, large): cli(new, 'cluster', 'upgrade', '--dir', home); log(builds())
    rows = large.whole('D'); took(large, rows, race(large, rows, None))
    rows = large.nightly('Dn'); took(large, rows, race(large, rows, None)); large.check_some('all new')
    rows = sharded.whole('D'); review = race(sharded, rows, None, '/replace?review=true')
    with Editing(small, large, sharded): cli(old, 'cluster', 'upgrade', '--dir', home); log(builds())
    took(sharded, rows, sharded.write('POST', f'/uploads/{review["upload"]}/approve')); check_report(sharded)
    reply = large.write('POST', f'/uploads/{large.upload}/undo'); large.file = large.previous; large.saved(reply)
    for t in (small, large, sharded): t.check('rolled back')
    small.check_past('rolled back', 50)
finally:
    cli(new, 'down', '--dir', home, check=False)
log(len(findings), 'findings', counts)
sys.exit(bool(findings))
