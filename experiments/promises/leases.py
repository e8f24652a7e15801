"""The promises about a node or a client that is cut off. They need the times of the faults."""

def check(E, M, ck, NOTE):
    for cut in E['isolated']:
        during = lambda e, after: e['n'] in cut['nodes'] and cut['t0'] + after < e['t0'] and e['t1'] < cut['t1']
        for e in E['leased']:
            if during(e, M['lease'] + 1): ck('TK2 a lease ends', not e['answered'], e, cut)
        beside = [w for f in E['fault'] if f['t0'] - 1 <= cut['t0'] <= f['t1'] for w in f['what'] if w[0] not in ('longcut', 'zonecut', 'clientcut')]; disturbed = bool(beside)
        spared = set() if any(w[0] == 'killall' for w in beside) else set(cut['nodes']) & set(M['serving']) - {w[1] for w in beside}
        for n in spared if cut['t1'] - cut['t0'] > M['lease'] + 4 else ():
            asked = [e for e in E['read'] if e['n'] == n and during(e, M['lease'] + 1)]
            len(asked) > 10 and ck('TK3 A4 the admin has no lease', any(e['rows'] for e in asked), n, cut)
        if cut['nodes'] == M['remote'] and not disturbed:
            ck('RZ1 no commit waits for a remote zone', any(x['st'] == 200 and 'upload' in x['d'] and 'version' in x['d'] and cut['t0'] < x['t0'] and x['t1'] < cut['t1'] for x in E['try']), cut)
            for e in E['read']:
                if during(e, 6) and not e['tok'] and e['via'] in ('get', 'post', 'LOOKUP'): ck('RZ2 a remote zone answers in a cut~', e['rows'], e['n'], e['t'], e['t0'], e['code'], e['msg'])
    for e in E['leased']: ck('S1 a good token is never called bad', e['code'] not in ('unauthorized', 'forbidden'), e)
    far = set(M['remote'])
    for e in E['read']:
        if e['copy'] and e['n'] in M['serving'] and not any(f['t0'] < e['t1'] and e['t0'] < f['t2'] + 8 for f in E['fault']) and not e['tok']:
            ck('RZ4 lookups keep to their side~', (e['n'] in far) == (e['copy'] in far), e['t'], e['n'], e['copy'], e['t0'])
    for cut in E['clientcut']:
        for e in E['read']:
            if e['via'] == 'local' and e['rows'] and cut['t0'] + 5.5 < e['t0'] and e['t1'] < cut['t1']: ck('LT3 local labels', e['stale'], e['t'], e['n'], e['t0'], cut); NOTE['local answers in a cut'] += 1
    for e in E['erased']:
        if not any(f['t0'] < e['t1'] and e['t0'] < f['t2'] + 3 for f in E['fault']): ck('LT7 rows leave within 5 s~', e['t1'] - e['t0'] < 7, e)
