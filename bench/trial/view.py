import sys,collections,numpy as np
rows,P=collections.defaultdict(list),{}
for l in open(sys.argv[1]):
    w=l.split()
    if w[0]=='S': rows[int(w[1])].append((float(w[2]),*map(int,w[3:19]),w[19],' '.join(w[20:])))
    elif w[0]=='P': P[int(w[1])]=dict(g=w[2],role=w[3],up=float(w[4])*125e3,down=float(w[5])*125e3,a=float(w[6]),linger=float(w[7]),turns=float(w[8]),sc=w[9]=='1',b=float(w[10]))
    else: dt,size,block,W=map(float,w[1:])
T,UP,DOWN,GOOD,OTHER,AGAIN,CTL,Q,FP,FS,FA,MISS,STOCK,STAND,HELD,LINKS,SAVED,TK,MORE=range(19)
S=[i for i in P if P[i]['sc']]
for i in S:
    p=P[i];p['s']=next((r[T] for r in rows[i] if r[SAVED]),1e9);p['w']=p['s']-p['a'];p['x']=p['w']/p['b']
def one(i,n=24):
    p=P[i];print(i,p);rs=[r for r in rows[i] if r[T]<=p.get('s',2*W)];k=max(1,len(rs)//n)
    for j in range(0,len(rs),k):
        c=rs[j:j+k];r=c[-1];f=lambda x:sum(r[x] for r in c)/len(c)/dt
        print(f"  t{r[T]:5.1f} dn{100*f(DOWN)/p['down']:4.0f} (src{100*f(FS)/p['down']:3.0f}) up{100*f(UP)/p['up']:4.0f} miss{r[MISS]:5} L{r[LINKS]} st{r[STAND]} {r[MORE]}")
if len(sys.argv)>2:
    o=sorted(S,key=lambda i:-P[i]['x'])
    for a in sys.argv[2:]: one(o[int(a[1:])] if a[0]=='w' else int(a))
    sys.exit()
print('W',W,'block',block,'blocks',size/block)
G=collections.defaultdict(list)
for i in P:G[P[i]['g']].append(i)
end=np.percentile([P[i]['s'] for i in S],80)*1.25;st=max(1,round(end/16/dt))*dt
print('step',st)
for g,ids in G.items():
    def line(c,cap,live):
        u=np.zeros(16);k=np.zeros(16)
        for i in ids:
            for r in rows[i]:
                j=int((r[T]-1e-6)/st)
                if j<16 and live(r):u[j]+=r[c];k[j]+=P[i][cap]*dt
        return ''.join(f"{100*a/b:3.0f}" if b else '  .' for a,b in zip(u,k))
    x=[P[i]['x'] for i in ids if P[i]['sc']]
    print(f"{g[:16]:16}{len(ids):4} {P[ids[0]]['up']*len(ids)/125e3:5.0f} up{line(UP,'up',lambda r:1)} | dn{line(DOWN,'down',lambda r:r[MISS]>0)}",*([f"b{P[ids[0]]['b']:.0f}"]+['%.2f'%v for v in np.percentile(x,[0,50,100])] if x else []))
for i in sorted(S,key=lambda i:-P[i]['x'])[:8]:
    p=P[i];rs=[r for r in rows[i] if r[T]<=p['s']];print(i,p['g'],'arr %.1f wait %.1f x %.2f links %.0f'%(p['a'],p['w'],p['x'],np.mean([r[LINKS] for r in rs])),'after-last %.1f'%(p['s']-next((r[T] for r in rs if r[MISS]==0 and r[LINKS]),p['s'])))
