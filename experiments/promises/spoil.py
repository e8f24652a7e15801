#!/usr/bin/env python3
"""Shows that the checks can fail: spoils a record in one way at a time, and expects the named check to notice. Usage: spoil.py FOLDER"""
import concurrent.futures, os, subprocess, sys
T = 't/tiny'

def pick(events, test): found = [e for e in events if test(e)]; return found[len(found) // 2]
def read(E, via, test=lambda e: True): return pick(E['read'], lambda e: e['t'] == T and e['via'] == via and e['rows'] and e['rows'][0] and e['v'] and test(e))
def saved(E, kind, test=lambda o, d: True):
    results = {x['id']: x['d'] for x in E['try'] if x['st'] == 200 and x['step'] == 'main' and 'version' in x['d']}
    o = pick(E['op'], lambda o: o['t'] == T and o['kind'] == kind and o['id'] in results and test(o, results[o['id']])); return o, [x for x in E['try'] if x['id'] == o['id'] and x['st'] == 200 and 'version' in x['d']]
def wrong_cell(via): return lambda E: (e := read(E, via))['rows'].__setitem__(0, (*e['rows'][0][:-1], ('f', '0')))
def lost_row(E): read(E, 'MGET')['rows'][0] = None
def replay(via, **labels):
    "An early answer is given again much later, by the same process."
    def spoil(E):
        by = {}
        for e in sorted((e for e in E['read'] if e['t'] == T and e['via'] == via and e['rows'] and e['v']), key=lambda e: e['t0']): by.setdefault(e['n'], []).append(e)
        es = max(by.values(), key=len); first, last = es[0], es[-1]; E['read'].append(first | {'t0': last['t1'] + .001, 't1': last['t1'] + .002, 'pipe': (0, 0)} | labels)
    return spoil
def refused_but_written(E):
    for x in saved(E, 'edit')[1]: x['st'], x['d'] = 429, {}
def two_outcomes(E): x = saved(E, 'edit')[1][0]; E['try'].append(x | {'t1': x['t1'] + 1, 'd': {'version': x['d']['version'] + 1}})
def merges_overwritten(E): saved(E, 'replace', lambda o, d: not o.get('overwrite_merges') and d.get('kept_merged_rows', 0) > 20 and not d.get('rebased_merges'))[0]['overwrite_merges'] = True
def guard_passed(E):
    for o in E['op']: o.pop('allow_large_change', None)
def flooded(want): return lambda E: next((e['t'], k) for e in E['flood'] for k, tries in e['tries'].items() if tries[-1][0] == want)
def written_after_429(E): t, k = flooded(429)(E); next(e for e in E['flooded'] if e['t'] == t)['rows'][k] = k
def lost_in_a_surge(E): t, k = flooded(200)(E); del next(e for e in E['flooded'] if e['t'] == t)['rows'][k]
def short_of_min_version(E): e = read(E, 'BATCH'); e['tok'] = e['v'] + 1
def endless_lease(E):
    for e in E['leased']: e['answered'] = True
def older(via): return lambda E: (e := pick(E['whole'], lambda e: e['t'] == T and e['via'] == via)).update(v=e['v'] // 2, asked=None)
WAYS = {'a wrong cell in a BATCH': ('BA1', wrong_cell('BATCH')), 'a wrong cell in a review': ('RV2', wrong_cell('review')), 'a wrong followed cell': ('FO1', wrong_cell('FOLLOW')), 'a wrong local cell': ('LT1', wrong_cell('local')),
        'a row that MGET misses': ('R10', lost_row), 'a node goes back': ('R22', replay('MGET', stale=True)), 'an old answer without its label': ('R4', replay('BATCH', stale=False)), 'a client goes back': ('C3', replay('local', stale=True)),
        'a refused edit is written': ('W2', refused_but_written), 'two outcomes': ('W4', two_outcomes), 'a replace treats merges wrongly': ('MS4', merges_overwritten), 'a guard lets a file pass': ('RV7', guard_passed),
        'a 429 is written': ('W7', written_after_429), 'a saved edit is lost in a surge': ('W4', lost_in_a_surge), 'an answer below min_version': ('R3', short_of_min_version), 'a lease never ends': ('TK2', endless_lease),
        'a recovery of another version': ('O1', older('recovered'))}

def tried(way):
    r = subprocess.run([sys.executable, os.path.dirname(os.path.abspath(__file__)) + '/check.py', sys.argv[1], '--table', T, '--spoil', way], capture_output=True, text=True)
    noticed = any(line.startswith('BROKEN ' + WAYS[way][0] + ' ') for line in r.stdout.split('\n'))
    print('noticed ' if noticed else 'no such case in this record:' if r.stderr else 'MISSED  ', way, flush=True); return noticed or bool(r.stderr)
if __name__ == '__main__': sys.exit(not all(list(concurrent.futures.ThreadPoolExecutor(3).map(tried, WAYS))))
