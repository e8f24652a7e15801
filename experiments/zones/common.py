"""What the scenes share. Their regions are named after the folder's last letter, so that two rigs can run at once."""
from rig import *
from judge import *
os.environ['ALMANAC_JAVA_OPTIONS'] = '-Xmx900m -XX:+UseG1GC'
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the rig is taken down
SMALL = [f's{i}' for i in range(8)]
def settle(r, table, via, **settings):
    code, reply = r.call(via, 'PATCH', T + table, settings); assert code == 200, reply
def replace(r, title, *a, **k):
    x = r.replace(*a, **k); log(title, {k: x[k] for k in ('csv_mb', 'saved_s', 'live_s', 'failures')}, 'MB crossed:', r.by_link(x['crossed'])); return x
def stop(loads):
    for load in loads: load.terminate()
    for load in loads: load.wait()
def crossings(r, start, end):
    "The share of each kind of lookup that a node of another region answered, and the failures."
    reads = [x for x in records(r, start) if x['kind'] == 'read' and x['start'] < end]
    for label in sorted({x['label'] for x in reads if x['region'][:2] != 'zh'}):
        of = [x for x in reads if x['label'] == label]
        print(f'  {label}: {sum(r.region(x["copy"]) != x["region"] for x in of if x.get("copy"))} of {len(of)} left their region;',
              'failed', dict(collections.Counter((x['region'], x['error']) for x in of if x.get('error'))))
    odd = [x for x in reads if x.get('error') or x.get('copy') and r.region(x['copy']) != x['region']]
    if odd: print('  by second:', dict(collections.Counter((int(x['start'] - start), x['node'], x['table'], x.get('error') or x['copy']) for x in odd)))
def verdict(r, via): status = r.status(via); log(status.get('verdict'), status.get('reasons'))
