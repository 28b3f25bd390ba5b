// A fluid model of a launch on a mesh, for comparing rules of sharing. Usage: f RULE SECONDS PLAN...
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#define N 420
#define F(i,n) for(int i=0;i<(n);i++)
#define mn(a,b) fminf(a,b)
#define mx(a,b) fmaxf(a,b)
#define cl(x,a,b) mn(mx(x,a),b)
typedef struct{char g[40];int role,sc,sym,nat;float up,down,a,linger,turns,b;}P;
typedef struct{char*name;int n;float W,iv;P p[N];}L;
L ls[64];int nl;
typedef struct{int on,deg,scans,full,e[N];float done,at,rate,best,src,sent,upr,kap,wait,solo,w,fullat,ref,bid,lvl,got,sr,sb,T,raw,ub,lsrc,ssrc;}S;
S s[N];
typedef struct{int to;float x,f,w,cap,sum;}E; E e[200000];int ne;
unsigned long long rs;unsigned rnd(){rs=rs*6364136223846793005ULL+1442695040888963407ULL;return rs>>33;}
float K[32];int RULE,V,seed;char*SG;
float quant(float*v,int n,float q){int k=q*n,l=0,r=n-1;if(k>r)k=r;while(l<r){float x=v[k];int i=l,j=r;do{while(v[i]<x)i++;while(x<v[j])j--;if(i<=j){float t=v[i];v[i++]=v[j];v[j--]=t;}}while(i<=j);if(j<k)l=i;if(k<i)r=j;}return v[k];}
int linked(int i,int j){F(k,s[i].deg)if(e[s[i].e[k]].to==j)return 1;return 0;}
void link_(int i,int j){e[ne]=(E){j,s[i].done*(1-s[j].done)};s[i].e[s[i].deg++]=ne++;e[ne]=(E){i,s[j].done*(1-s[i].done)};s[j].e[s[j].deg++]=ne++;}
void leave(int i){s[i].on=2;F(k,s[i].deg){int x=s[i].e[k],j=e[x].to;F(m,s[j].deg)if(s[j].e[m]==(x^1)){s[j].e[m]=s[j].e[--s[j].deg];break;}}s[i].deg=0;}
#define HUNGRY(i) (s[i].on==1&&s[i].done<1)
#include "rules.h"
float run(L*l){int n=l->n;P*p=l->p;F(i,n){memset(&s[i],0,sizeof(S));s[i].kap=9;}ne=0;rs=7+seed;float dt=l->W/45,t=0,maxb=0;int left=0;F(i,n)if(p[i].sc)left++,maxb=mx(maxb,p[i].b);
 float dt0=dt=mx(dt,.15);
 for(int step=0;left&&step<3000;step++,t+=dt){
  float minb=1e9;F(i,n)if(p[i].sc&&s[i].done<1&&p[i].a<t+8*dt0)minb=mn(minb,p[i].b);dt=cl(minb/45,dt0,8*dt0);
  F(i,n){S*a=s+i;
   if(!a->on&&t>=p[i].a+(p[i].role==2?.6:0)){a->on=1;if(p[i].role<2){a->done=1;continue;}
    F(r,2){int w=r?4:1;F(k,60*n/10){int j=rnd()%n;if(p[j].role==r&&s[j].on==1&&!linked(i,j)){link_(i,j);if(!--w)break;}}}}
   if(a->on!=1||p[i].role<2)continue;
   if(a->done>=1&&t>=a->at+p[i].linger||t>p[i].turns+l->iv&&(i&1)){leave(i);continue;}
   if(a->done<1){a->got=mx(a->got,cl(16*mn(1.5*a->sent/(a->done+.01),p[i].up*l->W*1.2),11,59));int tries=a->deg<8?12:2+dt*3;
    F(k,tries*3){if(a->deg>=a->got+5)break;int j=rnd()%n;if(j==i||p[j].role<2||s[j].on!=1||s[j].deg>=13+mx(11,s[j].got)||p[i].sym&&p[j].sym||linked(i,j))continue;
     int y=p[i].sym&&p[j].nat?i:p[j].sym&&p[i].nat?j:-1;if(y>=0){if(s[y].scans>=10*(1+(int)((t-p[y].a)/30)))continue;s[y].scans++;}link_(i,j);}}}
  rule(l,t,dt);
  F(i,n)if(s[i].on==1){int gives=t<p[i].turns&&(p[i].role<2||t>p[i].a+.8+l->iv*.5);F(k,s[i].deg){E*x=e+s[i].e[k];float m=1-s[x->to].done;x->cap=gives&&m>0?(s[i].done>=1?2*m/dt:mx(x->x,0)/mx(dt,l->iv*.6)):0;}}
  F(it,3){
   F(i,n)if(s[i].on==1){float c[N],w[N],U=p[i].up*.91,mu=0;int d=s[i].deg;F(k,d){E*x=e+s[i].e[k];c[k]=mn(x->cap,s[x->to].kap);w[k]=x->w;}
    F(z,8){float u=U,W=0;F(k,d){int b=c[k]<=mu*w[k];u-=b?c[k]:0;W+=b?0:w[k];}if(W<=0){mu=1e9;break;}float m=u/W;if(m<=mu*1.002)break;mu=m;}
    s[i].lvl=mu;F(k,d){E*x=e+s[i].e[k];x->f=mn(it==2?c[k]:mn(x->cap,U),mu*w[k]);}}
   F(i,n)if(HUNGRY(i)){float c[N],D=mn(p[i].down*.91,1.5*(1-s[i].done)/dt),ka=0;int d=s[i].deg;F(k,d)c[k]=e[s[i].e[k]^1].f;
    F(z,8){float u=D,W=0;F(k,d){int b=c[k]<=ka;u-=b?c[k]:0;W+=!b;}if(!W){ka=9;break;}float m=u/W;if(m<=ka*1.002)break;ka=m;}
    if(it<2)s[i].kap=ka;else F(k,d)e[s[i].e[k]^1].f=mn(c[k],ka);}}
  F(i,n){S*a=s+i;a->rate=a->upr=0;if(a->on==1)F(k,a->deg){float f=e[a->e[k]^1].f;if(a->done<1){a->rate+=f;if(p[e[a->e[k]].to].role<2)a->src+=f*dt;}a->upr+=e[a->e[k]].f;}a->sent+=a->upr*dt;a->ub=mx(a->ub,a->upr);}
  F(i,n)if(HUNGRY(i))F(k,s[i].deg){E*x=e+s[i].e[k],*y=e+(s[i].e[k]^1);S*a=s+i,*b=s+x->to;if(b->done>=1)continue;float nei=mx(0,1-b->done-x->x);
    x->x+=dt*((a->rate-y->f)*mn(1,nei/(1.0001-a->done))-x->f-(b->rate-x->f)*x->x/(1.0001-b->done));x->x=cl(x->x,mx(0,a->done-b->done),1-b->done);}
  F(i,n)if(HUNGRY(i)){S*a=s+i;a->best=mx(a->best,a->rate);if(a->rate>.8*p[i].down)a->full=1,a->fullat=t;
   if(a->done+a->rate*dt>=.9995){a->at=t+mn(dt,(1-a->done)/a->rate);a->done=1;left-=p[i].sc;}else a->done+=a->rate*dt;}
 }
 float v[N];int m=0;F(i,n)if(p[i].sc){v[m++]=s[i].done<1?9:(s[i].at-p[i].a)/p[i].b;if(V>1)printf("%s a %.1f x %.2f\n",p[i].g,p[i].a,v[m-1]);}
 float q=quant(v,m,.99),z=0;if(V)return q;F(i,m)z+=powf(v[i]/q,24);return .5*q+.5*q*powf(z/m*8,1/24.);}
float all(){float z=0;F(i,nl){float x=0;if(V==1)for(seed=1000;seed<1002;seed++)x+=run(ls+i)/2;else x=run(ls+i);if(V)printf("%s %.2f ",ls[i].name,x);z+=logf(x);}return expf(z/nl);}
float gauss(){return sqrt(-2*log(1-drand48()))*cos(6.2832*drand48());}
int main(int c,char**v){RULE=atoi(v[1]);for(int a=3;a<c;a++){L*l=ls+nl++;l->name=strrchr(v[a],'/')+1;FILE*f=fopen(v[a],"r");float size,x;char r[40],site[40],nat[40];int i;fscanf(f,"H %f %f %f %f\n",&l->iv,&size,&x,&l->W);l->iv*=10;P q;
 while(fscanf(f,"P %d %s %s %f %f %f %f %f %d %f %s %s %d\n",&i,q.g,r,&q.up,&q.down,&q.a,&q.linger,&q.turns,&q.sc,&q.b,site,nat,&q.sym)==13){q.role=r[0]=='O'?0:r[0]=='S'?1:2;q.nat=nat[0]!='N';q.up*=125e3/size;q.down*=125e3/size;l->p[l->n++]=q;}}
 int nk=init();int fix[32]={0};F(k,nk){char b[9];sprintf(b,"K%d",k);if(getenv(b))K[k]=atof(getenv(b)),fix[k]=1;}
 if(getenv("KS")){char*z=getenv("KS");F(k,nk){float x=strtof(z,&z);if(!fix[k])K[k]=x;}}
 int evals=0;while(clock()<atof(v[2])*1e6){float B[32],Z[12][32],y[12],sg=1-.6*clock()/atof(v[2])/1e6;memcpy(B,K,sizeof K);
  F(j,12){F(k,nk){Z[j][k]=fix[k]?0:j&1?-Z[j-1][k]:gauss()*sg*(SG[k]=='s'?.04:SG[k]=='m'?.15:SG[k]=='l'?.3:0);K[k]=B[k]*expf(Z[j][k]);}seed=evals/12;y[j]=all();evals++;}
  memcpy(K,B,sizeof K);F(j,12){int r=0;F(z,12)r+=y[z]<y[j];if(r<5)F(k,nk)K[k]*=expf(Z[j][k]*(5-r)/15.);}}
 V=getenv("V")?2:1;float x=all();printf("\n=> rule %d %.3f (%d) K:",RULE,x,evals);F(k,nk)printf(" %.3g",K[k]);puts("");}
